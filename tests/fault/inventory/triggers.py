"""Triggers on the tables of the other clients."""

# The other movements call no function, which would wait for the commits that they depend on.
AUDIT_INTERVAL = 4
# An audit row has its movement's id, which the deferred trigger negates. That one also reserves.
SCHEMA = f"""
    CREATE TABLE audit_rows (item int, id bigint, PRIMARY KEY (item, id));
    CREATE FUNCTION audit_movement() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO audit_rows VALUES (NEW.item, NEW.id * TG_ARGV[0]::int);
        UPDATE stock SET audit_count = audit_count + 1 WHERE id = NEW.item AND TG_ARGV[0] = '-1';
        RETURN NULL;
    END $$;
    CREATE TRIGGER audit AFTER INSERT ON movements
        FOR EACH ROW WHEN (NEW.id % {AUDIT_INTERVAL} = 0) EXECUTE FUNCTION audit_movement(1);
    CREATE CONSTRAINT TRIGGER deferred_audit AFTER INSERT ON movements INITIALLY DEFERRED
        FOR EACH ROW WHEN (NEW.id % {AUDIT_INTERVAL} = 0) EXECUTE FUNCTION audit_movement('-1');
    CREATE FUNCTION record_move() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO keyless VALUES (OLD.id / 4);
        NEW.body = 'moved from ' || OLD.id;
        RETURN NEW;
    END $$;
    CREATE TRIGGER move BEFORE UPDATE OF id ON items FOR EACH ROW EXECUTE FUNCTION record_move()"""
