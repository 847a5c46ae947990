import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/**
 * Runs Debezium's embedded engine with the argument PROPERTIES_FILE, and prints the value of each
 * event as a line of JSON. The end of the standard input stops the engine in an orderly way.
 *
 * <p>The process halts after test.halt.event.count events. SIGKILL could instead truncate the offset
 * file, which Kafka Connect overwrites in place.
 */
public class RunEngine {
  private static final int HALT_STATUS = 9;
  private static long eventCount = 0;

  public static void main(String[] arguments) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(Path.of(arguments[0]))) {
      properties.load(reader);
    }
    long haltEventCount = Long.parseLong(properties.getProperty("test.halt.event.count", "-1"));
    DebeziumEngine<ChangeEvent<String, String>> engine = DebeziumEngine.create(Json.class)
        .using(properties)
        .notifying((events, committer) -> {
          for (ChangeEvent<String, String> event : events) {
            System.out.println(event.value());
            if (++eventCount == haltEventCount) {
              Runtime.getRuntime().halt(HALT_STATUS);
            }
            committer.markProcessed(event);
          }
          committer.markBatchFinished();
        })
        .build();
    Thread inputReader = new Thread(() -> closeAtEndOfInput(engine));
    inputReader.setDaemon(true);
    inputReader.start();
    engine.run();
    System.exit(0);
  }

  private static void closeAtEndOfInput(DebeziumEngine<?> engine) {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
      engine.close();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
