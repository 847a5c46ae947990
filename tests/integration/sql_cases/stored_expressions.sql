-- The operands of a check or index keep their types when a column's type changes.
CREATE TABLE halves (n numeric CHECK (n / 2 > 0), m int, CHECK (n / m <> 1), CHECK (n IN (1, 2, 3, 4.5) AND n BETWEEN 1 AND 9))
CREATE UNIQUE INDEX ON halves ((n / 2)); INSERT INTO halves VALUES (2, 1)
ALTER TABLE halves ALTER n TYPE int, ALTER m TYPE bigint
INSERT INTO halves VALUES (1, 7), (3, 2)
INSERT INTO halves VALUES (3, 7)
INSERT INTO halves VALUES (4, 7)
CREATE TABLE codes (code varchar(5) CHECK (code IN ('a', 'b') AND length(code) < 3)); CREATE UNIQUE INDEX ON codes (lower(code)) WHERE code <> ''
ALTER TABLE codes ALTER code TYPE varchar(9)
INSERT INTO codes VALUES ('a'), ('a') ON CONFLICT (lower(code)) WHERE code <> '' DO NOTHING
ALTER TABLE codes ALTER code TYPE text
INSERT INTO codes VALUES ('a'), ('b') ON CONFLICT (lower(code)) WHERE code <> '' DO NOTHING
-- An index cannot depend on a text format that a setting or DDL could change.
CREATE TYPE import_state AS ENUM ('new')
CREATE TABLE imports (t text, d date, s timestamp, i interval, c time, e import_state, a int[], b bytea, w text[])
CREATE INDEX ON imports ((t::date))
CREATE INDEX ON imports ((t::timestamp))
CREATE INDEX ON imports ((t::time))
CREATE INDEX ON imports ((t::interval))
CREATE INDEX ON imports ((t::int[]))
CREATE INDEX ON imports ((w::date[]))
CREATE INDEX ON imports ((d::text))
CREATE INDEX ON imports ((s::varchar))
CREATE INDEX ON imports ((i::text))
CREATE INDEX ON imports ((e::text))
CREATE INDEX ON imports (t) WHERE a::text = '{}'
CREATE INDEX ON imports (convert_from(b, 'UTF8'))
CREATE INDEX ON imports ((c::text), (t::int), (s::date), (a::text[]), (t::uuid)) WHERE d > '2020-01-01'
