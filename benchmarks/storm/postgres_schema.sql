CREATE TABLE store (
    store_id text COLLATE "C" PRIMARY KEY,
    token_hash bytea NOT NULL,
    budget_left bigint NOT NULL,
    granted_sequence integer NOT NULL DEFAULT 0,
    granted_digest bytea,
    granted_cost bigint,
    next_grant timestamptz NOT NULL DEFAULT '-infinity'
) WITH (fillfactor = 50);

-- Insert-only, so that uploads never contend for a row of totals.
CREATE TABLE increment (
    store_id text COLLATE "C",
    sequence integer,
    position bigserial,
    sealed_bytes bytea NOT NULL,
    PRIMARY KEY (store_id, sequence)
);

CREATE TABLE current_view (estimates bytea NOT NULL);
