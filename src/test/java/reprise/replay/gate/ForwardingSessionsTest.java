package reprise.replay.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.replay.ReplayBackend;

class ForwardingSessionsTest {
  @Test
  void noWrapperFallsBackOnADefaultThatDoesNothing() {
    for (Class<?> wrapper : new Class<?>[] {KeepingSessions.class, SliceSessions.class}) {
      assertThat(
              Stream.of(wrapper.getMethods())
                  .filter(method -> method.getDeclaringClass() == ReplayBackend.Sessions.class)
                  .map(Method::getName))
          .as(wrapper.getSimpleName())
          .isEmpty();
    }
  }
}
