CREATE TABLE subjects (s text COLLATE "C")
INSERT INTO subjects VALUES (''), ('abcd'), ('ABab aab'), (E'a\nb\n'), (E'x\013y\bz\\'), ('éÉ aé'), (U&'\212A\017F'), ('kKsS'), ('SKU-0042, sku-7'), ('a{,2}]-^'), ('ann@example.com')
CREATE TABLE patterns (p text, has_unique_groups boolean)
INSERT INTO patterns SELECT unnest(ARRAY['', '.', '^', '$', 'b$', '^b', 'a.b', 'a*', '\s+', '\S+', '\w+', '\W', '[^a]', '[\d-]+', '[^\D]', '\b', '\B', '\ya', 'b\y', '\Aa', 'd\Z', 'é+', '[à-ü]', 'k', 's', '^k', '[kK]', '[Ss]+', '[^k]', '[a-z]+', '[[:upper:]]+', '[^[:lower:]]', '[[:punct:]]', '[]^-]', 'a{,2}', 'a{1,2}b', '\d{02}', '(?i)sku', '(\w+)-0*(\d+)', '^(.*)@(.*)\.(.*)$', '(a*)(a?b*)(.*)', '()', '\.', '\n']), true
INSERT INTO patterns SELECT unnest(ARRAY['a|ab|abc', '(a|ab)(c|bcd)?', '(ab)+', 'a|', 'k|s|x', 'a|[aA]', '(?:a?)(?:ab)?', '(^|,) ?s']), false
SELECT s, p, s ~ p, s ~* p, s !~ p, regexp_like(s, p, 'i'), regexp_count(s, p) FROM subjects, patterns
SELECT s, p, regexp_replace(s, p, '<\&>'), regexp_replace(s, p, '\\1\x\', 'gi') FROM subjects, patterns
SELECT s, p, regexp_split_to_array(s, p) FROM subjects, patterns
SELECT s, p, regexp_match(s, p), substring(s FROM p), regexp_replace(s, p, '\2:\1\9', 'g') FROM subjects, patterns WHERE has_unique_groups
SELECT s, p, m FROM subjects, (SELECT p FROM patterns WHERE has_unique_groups) u, regexp_matches(s, p, 'g') m
SELECT * FROM regexp_split_to_table('a, b,c', ',\s*')
SELECT substring('abc' FROM '2'), 'aab' ~ '^a+?b'
SELECT 'a' ~ '('
SELECT 'a' ~ '[a'
SELECT 'a' ~ '[z-a]'
SELECT 'a' ~ '[a-c-e]'
SELECT 'a' ~ 'a**'
SELECT 'a' ~ '^*'
SELECT 'a' ~ 'a{256}'
SELECT 'a' ~ 'a{1'
SELECT 'a' ~ '\'
SELECT regexp_match('a', 'a', 'g')
SELECT regexp_replace('a', 'a', 'b', 'z')
