-- Writes in WITH, updates of several rows, upserts, arrays and keyset pagination.
CREATE TABLE users (
    user_id        integer PRIMARY KEY,
    display_name   text NOT NULL,
    avatar_url     text NOT NULL
);

CREATE TABLE channels (
    channel_id     integer PRIMARY KEY,
    title          text NOT NULL,
    last_number    bigint NOT NULL DEFAULT 0,
    active_at      timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE memberships (
    channel_id     integer NOT NULL REFERENCES channels ON DELETE CASCADE,
    user_id        integer NOT NULL REFERENCES users,
    unread_count   integer NOT NULL DEFAULT 0,
    read_count     integer NOT NULL DEFAULT 0,
    PRIMARY KEY (channel_id, user_id)
);
CREATE INDEX memberships_user_id_idx ON memberships (user_id);

CREATE TABLE messages (
    channel_id     integer NOT NULL REFERENCES channels ON DELETE CASCADE,
    number         bigint NOT NULL,
    sender_id      integer NOT NULL REFERENCES users,
    body           text NOT NULL,
    mentions       integer[] NOT NULL,
    metadata       jsonb NOT NULL,
    sent_at        timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (channel_id, number)
);

CREATE TABLE presence (
    user_id        integer PRIMARY KEY REFERENCES users,
    visit_count    integer NOT NULL DEFAULT 1,
    seen_at        timestamptz NOT NULL DEFAULT now()
);

-- Channel c has the users c to c + 7.
INSERT INTO users
SELECT i, 'User ' || i, 'https://example.com/avatars/' || md5(i::text) || '.png'
FROM generate_series(1, 2000 * :scale + 7) AS i;
INSERT INTO channels (channel_id, title, last_number)
SELECT i, 'Channel ' || i, 10 FROM generate_series(1, 2000 * :scale) AS i;
INSERT INTO memberships (channel_id, user_id)
SELECT channel_id, channel_id + i FROM channels, generate_series(0, 7) AS i;
INSERT INTO messages (channel_id, number, sender_id, body, mentions, metadata)
SELECT channel_id, i, channel_id + i % 8, repeat(md5(channel_id || '-' || i), 1 + i % 3), '{}', '{}'
FROM channels, generate_series(1, 10) AS i;
