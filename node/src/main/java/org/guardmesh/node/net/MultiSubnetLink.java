package org.guardmesh.node.net;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.node.loop.DatagramReceiver;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/** UDP on an interface with several IPv4 subnets, any of which may be the mesh's. */
final class MultiSubnetLink implements Link {
  /** Opens the link of one subnet. */
  interface Factory {
    UdpLink openLink(InterfaceBinding binding, DatagramReceiver receiver) throws IOException;
  }

  private final List<UdpLink> links = new ArrayList<>();
  private final List<InterfaceBinding> missingBindings;
  private final Factory factory;
  private final DatagramReceiver receiver;
  private final SubnetSelector selector;
  private final LongSupplier clockUs;

  MultiSubnetLink(
      List<InterfaceBinding> bindings,
      Factory factory,
      DatagramReceiver receiver,
      LongSupplier clockUs)
      throws IOException {
    this.factory = factory;
    this.receiver = receiver;
    this.clockUs = clockUs;
    selector = new SubnetSelector(bindings.size());
    missingBindings = new ArrayList<>(bindings);
    IOException failure = openMissingSubnets();
    if (failure != null) {
      if (links.isEmpty()) {
        throw failure;
      }
      // A /31 or point-to-point address has no broadcast address to bind.
      Log.warn("ignoring a subnet until it can be bound: " + failure.getMessage());
    }
  }

  @Override
  public void openMissingSockets() {
    int previousCount = links.size();
    openMissingSubnets();
    links
        .subList(previousCount, links.size())
        .forEach(link -> Log.info("using the subnet of " + link.getAddress()));
  }

  /** Returns the last failure, or null if every subnet is open. */
  private @Nullable IOException openMissingSubnets() {
    IOException failure = null;
    for (InterfaceBinding binding : List.copyOf(missingBindings)) {
      try {
        int index = links.size();
        links.add(
            factory.openLink(
                binding,
                (address, bytes, signalDbm) -> {
                  if (DatagramCodec.peekEpoch(bytes) >= 0) {
                    selector.onDatagram(
                        index, DatagramCodec.peekBootIdHigh(bytes), clockUs.getAsLong());
                  }
                  receiver.onDatagram(address, bytes, signalDbm);
                }));
        missingBindings.remove(binding);
      } catch (IOException exception) {
        failure = exception;
      }
    }
    return failure;
  }

  @Override
  public String getAddress() {
    return links.get(0).getAddress();
  }

  @Override
  public boolean send(long address, AccessClass accessClass, byte[] bytes) throws IOException {
    if (address != Host.BROADCAST) {
      return links.stream()
          .filter(link -> link.containsAddress(address))
          .findFirst()
          .orElse(links.get(0))
          .send(address, accessClass, bytes);
    }
    boolean isSent = false;
    IOException failure = null;
    for (int index = 0; index < links.size(); index++) {
      try {
        isSent |=
            selector.trySelect(index, clockUs.getAsLong())
                && links.get(index).send(address, accessClass, bytes);
      } catch (IOException exception) {
        // A firewall may reject the mesh's port on one subnet only.
        failure = exception;
      }
    }
    if (!isSent && failure != null) {
      throw failure;
    }
    return isSent;
  }

  /** The first subnet gets every broadcast. */
  @Override
  public int getQueueLength(AccessClass accessClass) {
    return links.get(0).getQueueLength(accessClass);
  }

  @Override
  public long getBusyUs() {
    return links.get(0).getBusyUs();
  }

  @Override
  public void close() {
    links.forEach(UdpLink::close);
  }
}
