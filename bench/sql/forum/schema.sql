CREATE TABLE members (
    member_id      uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    handle         text NOT NULL UNIQUE,
    profile        jsonb NOT NULL
);

CREATE TABLE topics (
    slug           text PRIMARY KEY,
    post_count     integer NOT NULL DEFAULT 0,
    active_at      timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE posts (
    post_id        uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    slug           text NOT NULL REFERENCES topics,
    post_number    integer NOT NULL,
    author_id      uuid NOT NULL REFERENCES members,
    body           text NOT NULL,
    UNIQUE (slug, post_number)
);
CREATE INDEX posts_author_id_idx ON posts (author_id);

INSERT INTO members (handle, profile)
SELECT 'member-' || i, jsonb_build_object('visits', 0, 'signature', md5(i::text))
FROM generate_series(1, 10000 * :scale) AS i;
INSERT INTO topics (slug) SELECT 'topic-' || i FROM generate_series(1, 5000 * :scale) AS i;
