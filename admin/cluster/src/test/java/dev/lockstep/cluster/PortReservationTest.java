package dev.lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  private static final int PORT_COUNT = 60;

  @Test
  void reservationAvoidsAPersistentClusterThatHasNotStarted() throws IOException {
    int basePort = PortReservation.findPersistentBasePort(PORT_COUNT);
    try (var reservation = new PortReservation(PORT_COUNT)) {
      assertThat(reservation.getBasePort()).isGreaterThanOrEqualTo(basePort + PORT_COUNT);
    }
  }
}
