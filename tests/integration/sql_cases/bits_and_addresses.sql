SELECT B'0101', X'aF', B'', 'x0f'::bit(8), 'b10'::varbit, '101'::bit, '101'::bit(5), '101'::varbit(2), '101'::varbit(5)
SELECT '102'::varbit
SELECT 'xfg'::varbit
SELECT '1'::bit(0)
SELECT ('x' || md5('a'))::bit(64)::bigint, ('x' || md5('b'))::bit(32)::int, 'x00ff'::bit(16)::int, B'1'::bigint
SELECT 44::bit(10), 44::bit(3), (-44)::bit(40), (-1)::bigint::bit(70), 5::bit
SELECT X'100000000'::int
SELECT B'1'::varbit::int
SELECT B'1100' & B'1010', B'1100' | B'1010', B'1100' # B'1010', ~B'1100', B'10' || B'011'
SELECT B'1' & B'10'
SELECT distance, B'1011' << distance, B'1011' >> distance FROM unnest(ARRAY[0, 1, -1, 4, 9, -2147483647]) distance
SELECT length(B'101'), bit_length(B'101'), octet_length(X'fff'), get_bit(B'0100', 1), set_bit(B'0100', 3, 1)
SELECT get_bit(B'01', 2)
SELECT set_bit(B'01', 0, 2)
SELECT B'10' < B'100', B'11' > B'100', B'01' = '01', B'0' = B'00'::varbit, B'01'::text, to_json(B'01'), length('abc'), 'a' || 'b'
CREATE TABLE masks (fixed bit(3) PRIMARY KEY DEFAULT B'101', free varbit(4) CHECK (free <> X'f'), list bit(2)[])
INSERT INTO masks DEFAULT VALUES
INSERT INTO masks VALUES ('011', '1', '{01,10}'), (B'000', '', NULL)
INSERT INTO masks VALUES ('01')
INSERT INTO masks VALUES ('111', '10101')
INSERT INTO masks VALUES ('111', '1111')
SELECT string_agg(masks::text, ' ' ORDER BY fixed) FROM masks WHERE fixed >= '01'
SELECT * FROM masks WHERE fixed = $1
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'masks'::regclass
SELECT column_name::text, data_type::text, character_maximum_length::int FROM information_schema.columns WHERE table_name = 'masks'
CREATE TABLE hosts (address inet PRIMARY KEY, network cidr UNIQUE)
INSERT INTO hosts SELECT address, address FROM unnest('{10.0.0.1,10.0.0.0/8,10.1.0.1/16,10.0.0.0/7,9.255.255.255,0.0.0.0/0,10.0.0.9/31,::,::1,::ffff:1.2.3.4,2001:DB8:0:0:1::1/64,fe80::1/10,1:0:2:3:4:5:6:7}'::inet[]) address
INSERT INTO hosts VALUES ('10.0.0.1/32')
INSERT INTO hosts VALUES ('10.0.0.1/8'), ('10.0.0.2/8')
SELECT array_agg(address ORDER BY address), array_agg(network ORDER BY network DESC) FROM hosts
SELECT address, address::text, network::text, host(address), family(address), masklen(address), network(address), broadcast(address), set_masklen(address, 4), set_masklen(network, 4), to_jsonb(address) FROM hosts
SELECT a.address, b.address, a.address < b.address, a.address << b.address, a.address <<= b.address, a.address >> b.address, a.address >>= b.address, a.address && b.address FROM hosts a, hosts b
SELECT address FROM hosts WHERE network = '10.0.0.0/8' OR network = '10.0.0.1/8' OR address BETWEEN '::' AND '::2'
SELECT '10/8'::inet, '10.1/16'::cidr, '010.001.0.1'::inet
SELECT '10.1'::inet
SELECT '10/16'::inet
SELECT '10.0.0.256'::inet
SELECT '10.0.0.1/33'::inet
SELECT '10.0.0.1/'::inet
SELECT '1.2.3.4.5'::inet
SELECT ''::inet
SELECT ':::'::inet
SELECT '10.0.0.1/8'::cidr
SELECT set_masklen('::1'::inet, 129)
DROP TABLE masks, hosts
