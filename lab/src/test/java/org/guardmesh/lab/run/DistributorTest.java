package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.emulator.AccessCategory;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.node.net.EmulatorRecords;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

@Gate
class DistributorTest {
  private static final int DEVICE_ID = 1;

  private record Received(int senderId, int ageUs) {}

  private final EventLoop loop = Threads.createEventLoop("distributor");
  private Distributor distributor;
  private DatagramChannel node;

  /** The distributor learns the node's address from its first datagram. */
  @BeforeEach
  void connectNode() throws IOException {
    CompletableFuture<Submission> submission = new CompletableFuture<>();
    SharedClock clock = new SharedClock(true);
    clock.setEpochUs(SharedClock.getLocalTimeUs());
    distributor = new Distributor(loop, clock, submission::complete);
    InetSocketAddress address = distributor.openPort(DEVICE_ID);
    node = DatagramChannel.open().connect(address);
    ByteBuffer batch = ByteBuffer.allocate(EmulatorRecords.MAX_BATCH_BYTES);
    EmulatorRecords.append(batch, Medium.RADIO, AccessClass.VO, 0, 0, 0, new byte[1]);
    node.write(batch.flip());
    submission.join();
  }

  @AfterEach
  void closeSockets() throws IOException {
    node.close();
    Threads.stopEventLoop(loop);
  }

  @Test
  void routineBeaconAloneArrivesAfterTheDeferralWithItsAge() throws IOException {
    addDelivery(2, DatagramCodec.DEFERRABLE_FLAG);
    distributor.flush();

    assertThat(receiveBatch())
        .singleElement()
        .matches(beacon -> beacon.ageUs() >= 1_000 * Distributor.MAX_DEFERRAL_MS);
  }

  @Test
  void otherDatagramTakesTheWaitingBeaconsAlongInOrder() throws IOException {
    addDelivery(2, DatagramCodec.DEFERRABLE_FLAG);
    addDelivery(3, DatagramCodec.DEFERRABLE_FLAG);
    addDelivery(4, 0);
    distributor.flush();

    List<Received> batch = receiveBatch();
    assertThat(batch).extracting(Received::senderId).containsExactly(2, 3, 4);
    assertThat(batch.get(2).ageUs()).isZero();
  }

  private void addDelivery(int senderId, int firstByte) {
    byte[] payload = {(byte) firstByte};
    Submission datagram =
        new Submission(0, senderId, LinkType.RADIO, AccessCategory.VO, 0, payload.length, payload);
    distributor.add(new Delivery(0, datagram, new int[] {DEVICE_ID}, new byte[1]));
  }

  private List<Received> receiveBatch() throws IOException {
    ByteBuffer batch = ByteBuffer.allocate(EmulatorRecords.MAX_BATCH_BYTES);
    node.read(batch);
    List<Received> records = new ArrayList<>();
    EmulatorRecords.readAll(
        batch.flip(),
        (medium, accessClass, signalDbm, ageUs, senderId, payload) ->
            records.add(new Received(senderId, ageUs)));
    return records;
  }
}
