CREATE TABLE accounts (
    account_id     bigint PRIMARY KEY,
    owner_name     text NOT NULL,
    balance        bigint NOT NULL DEFAULT 0,
    login_count    integer NOT NULL DEFAULT 0,
    updated_at     timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE transfers (
    transfer_id    bigint PRIMARY KEY,
    amount         integer NOT NULL CHECK (amount > 0),
    reference      varchar(80) NOT NULL,
    created_at     timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE entries (
    transfer_id    bigint NOT NULL,
    account_id     bigint NOT NULL,
    amount         integer NOT NULL,
    PRIMARY KEY (transfer_id, account_id)
);

CREATE TABLE authorizations (
    authorization_id bigint PRIMARY KEY,
    account_id     bigint NOT NULL,
    amount         integer NOT NULL,
    merchant       text NOT NULL
);
CREATE INDEX authorizations_account_id_idx ON authorizations (account_id);

CREATE TABLE authorized_totals (
    account_id     bigint PRIMARY KEY,
    amount         bigint NOT NULL
);

INSERT INTO accounts (account_id, owner_name)
SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, 50000 * :scale) AS i;
