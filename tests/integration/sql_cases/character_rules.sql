SELECT upper('köln straße ǆ ÿ ı'), lower('ÀΣ ΟΔΟΣ İ Ж 𐐀'), initcap('münchen-ÖST éa1é ß'), lower('ABC'), upper('')
SELECT 'MÜLLER' ILIKE '%müller%', 'É' NOT ILIKE 'é', 'Ⱥx' ILIKE '_X', 'É'::char(3) ILIKE 'é  ', 'É' ILIKE ANY ('{é}')
SELECT 'É' ~* 'é', 'ж' ~* '[А-Я]', 'é' ~* '[^É]', 'é' ~* '[[:upper:]]', 'É' ~ '(?i)é', 'é' ~ '[[:upper:]]', 'É' ~ 'é'
SELECT p, regexp_replace(E'Łódź 12_ 日本 €¿ 𐐀😀\u2003\t', p, '', 'g') FROM unnest(ARRAY['\W', '\w', '\s', '\S', '\d', '[\D]', '[^\W\d]', '[[:alpha:]]', '[[:alnum:]]', '[[:lower:]]', '[[:upper:]]', '[[:punct:]]', '[[:graph:]]', '[[:print:]]', '[[:blank:]]', '[[:cntrl:]]', '[[:ascii:]]']) p
SELECT 'Köln' ~ '\yln', 'éa b' ~ '^\yéa\y', '€ €' ~ '\y', regexp_replace('Łódź, é!', '\y', '|', 'g'), regexp_match('é öl-üb', '\y(ö.)\W(\w+)$'), regexp_split_to_array('ä ö', '\y')
SELECT upper('ö' COLLATE "C"), upper('ö' COLLATE "C.utf8"), upper('ö') COLLATE "C", upper('ö'::name), 'Ö' ILIKE 'ö' COLLATE "POSIX", 'ö' COLLATE ucs_basic ~ '\w', initcap('öl' COLLATE "C")
SELECT upper('ö' COLLATE "C" || 'ö' COLLATE "C.utf8")
CREATE TABLE towns (name text, code text COLLATE "C", label text COLLATE "C.utf8", tags text[] COLLATE "C")
CREATE UNIQUE INDEX ON towns (lower(name)); CREATE UNIQUE INDEX ON towns (lower(code))
INSERT INTO towns VALUES ('KÖLN', 'Ö', 'Ö', '{Ö}'), ('Łódź', 'ö', 'ö', '{}')
INSERT INTO towns VALUES ('köln')
SELECT name FROM towns WHERE lower(name COLLATE "C") = 'kÖln'
SELECT lower(code || name), lower(code COLLATE "default"), lower(coalesce(name, code)), lower(CASE code WHEN 'Ö' THEN name END), lower(tags[1]), lower(length(code) || name), lower((SELECT code)) FROM towns
SELECT lower(code || label) FROM towns
SELECT lower(max(code)), lower(max(name)) FROM towns
SELECT lower(c) FROM (SELECT code FROM towns GROUP BY 1 UNION ALL SELECT 'É') s (c)
SELECT lower(tag) FROM towns, unnest(tags) tag
SELECT upper('é'::name), upper('é'::name::text), upper('é'::name || 'é'), 'É'::name ILIKE 'é', 'É'::name ~* 'é'
SELECT lower((town).code || 'É'), lower((town).name || 'É') FROM (SELECT towns AS town FROM towns) s
SELECT lower(code || 'É'), lower(name || 'É') FROM (SELECT (town).* FROM (SELECT towns AS town FROM towns) a) b
CREATE VIEW town_codes AS SELECT code || 'É' AS code FROM towns; CREATE TABLE town_copies AS TABLE town_codes
SELECT lower(a.code), lower(b.code) FROM town_codes a, town_copies b
SELECT attname, collname FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'towns'::regclass AND attname <> 'label'
ALTER TABLE towns ALTER code TYPE text
