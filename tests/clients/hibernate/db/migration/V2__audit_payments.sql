CREATE TABLE payments (order_id bigint PRIMARY KEY);
CREATE FUNCTION record_payment() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO payments VALUES (NEW.id);
  RETURN NULL;
END $$;
CREATE TRIGGER record_payment AFTER UPDATE OF status ON orders
  FOR EACH ROW WHEN (OLD.status <> NEW.status) EXECUTE FUNCTION record_payment();
