import jakarta.persistence.*;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.*;
import org.flywaydb.core.Flyway;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.hibernate.exception.ConstraintViolationException;

/** Migrates with Flyway. For each line of input, places orders and then prints that line. */
public class UseHibernate {
  public enum Status { NEW, PAID }

  @Entity(name = "Customer")
  @Table(name = "customers")
  public static class Customer {
    @Id @GeneratedValue(strategy = GenerationType.IDENTITY) Long id;
    String email;
    @OneToMany(mappedBy = "customer", cascade = CascadeType.ALL)
    List<Purchase> purchases = new ArrayList<>();
  }

  @Entity(name = "Purchase")
  @Table(name = "orders")
  public static class Purchase {
    @Id @GeneratedValue Long id;
    @Version int version;
    @ManyToOne Customer customer;
    @Enumerated(EnumType.STRING) Status status = Status.NEW;
    BigDecimal total;
    String[] tags = {"gift"};
    @Column(name = "placed_at") Instant placedAt = Instant.parse("2024-03-05T10:00:00Z");
  }

  static Customer makeCustomer(String email) {
    var customer = new Customer();
    customer.email = email;
    for (int count = 1; count <= 5; ++count) {
      var purchase = new Purchase();
      purchase.customer = customer;
      purchase.total = BigDecimal.valueOf(999 * count, 2);
      customer.purchases.add(purchase);
    }
    return customer;
  }

  static List<Object> placeOrders(SessionFactory factory, String email) {
    var results = new ArrayList<Object>();
    factory.inTransaction(session -> session.persist(makeCustomer(email)));
    try {
      factory.inTransaction(session -> session.persist(makeCustomer(email)));
    } catch (ConstraintViolationException error) {
      results.add(error.getConstraintName());
    }
    factory.inTransaction(session -> {
      session.createQuery("from Purchase where status = NEW order by id", Purchase.class)
          .setMaxResults(2).setLockMode(LockModeType.PESSIMISTIC_WRITE).list()
          .forEach(purchase -> purchase.status = Status.PAID);
      results.add(session.createMutationQuery(
          "delete Purchase where total > 40 and customer.email = :email")
          .setParameter("email", email).executeUpdate());
      session.createQuery(
          "select c.email, count(p), sum(p.total), max(p.version), max(month(p.placedAt))"
              + " from Customer c join c.purchases p where array_contains(p.tags, 'gift')"
              + " group by c.email order by c.email", Object[].class)
          .list().forEach(row -> results.add(Arrays.toString(row)));
      results.add(session.createNativeQuery("SELECT count(*) FROM payments", Long.class)
          .getSingleResult());
    });
    return results;
  }

  /** The arguments are a JDBC URL and the directory of the migrations. */
  public static void main(String[] arguments) throws Exception {
    // With a transactional lock, CREATE INDEX CONCURRENTLY would wait for Flyway itself.
    var flyway = Flyway.configure().dataSource(arguments[0], null, null)
        .locations("filesystem:" + arguments[1]).cleanDisabled(false)
        .configuration(Map.of("flyway.postgresql.transactional.lock", "false")).load();
    flyway.migrate();
    // Hibernate loads the entities by name, which only the source launcher's class loader can do.
    Thread.currentThread().setContextClassLoader(UseHibernate.class.getClassLoader());
    var input = new BufferedReader(new InputStreamReader(System.in));
    try (var factory = new Configuration().addAnnotatedClasses(Customer.class, Purchase.class)
        .setProperty("jakarta.persistence.jdbc.url", arguments[0])
        .setProperty("hibernate.hbm2ddl.auto", "validate")
        .setProperty("hibernate.jdbc.batch_size", 20).buildSessionFactory()) {
      for (String email; (email = input.readLine()) != null;) {
        System.out.println(placeOrders(factory, email));
        System.out.println(email);
      }
    }
    flyway.validate();
    flyway.clean();
  }
}
