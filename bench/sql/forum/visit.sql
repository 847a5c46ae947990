\set member random_exponential(1, 10000 * :scale, 8)
UPDATE members SET profile = profile || jsonb_build_object('visits', (profile ->> 'visits')::integer + 1) WHERE handle = 'member-' || :member;
