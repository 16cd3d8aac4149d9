package org.guardmesh.node.wifi;

import java.io.FileDescriptor;
import java.nio.channels.SelectableChannel;
import jdk.nio.Channels;

/**
 * Converts between Java's channels and the kernel's file descriptors. Java 17 has no public API for
 * a descriptor's number, so the launcher exports {@code sun.nio.ch}.
 */
final class Descriptors {
  private Descriptors() {}

  static int getDescriptor(SelectableChannel channel) {
    try {
      return (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
    } catch (ReflectiveOperationException exception) {
      throw createExportError(exception);
    }
  }

  /** Returns a channel with which a selector waits for {@code socket}. It owns the socket. */
  static SelectableChannel createChannel(RawSocket socket) {
    Object descriptor;
    try {
      descriptor =
          Class.forName("sun.nio.ch.IOUtil")
              .getMethod("newFD", int.class)
              .invoke(null, socket.getDescriptor());
    } catch (ReflectiveOperationException exception) {
      throw createExportError(exception);
    }
    return Channels.readWriteSelectableChannel(
        (FileDescriptor) descriptor,
        new Channels.SelectableChannelCloser() {
          @Override
          public void implCloseChannel(SelectableChannel channel) {
            // A selector still uses the descriptor of a registered channel, and releases it later.
            if (!channel.isRegistered()) {
              socket.close();
            }
          }

          @Override
          public void implReleaseChannel(SelectableChannel channel) {
            socket.close();
          }
        });
  }

  private static IllegalStateException createExportError(ReflectiveOperationException cause) {
    return new IllegalStateException(
        "a radio interface needs the JVM option --add-exports=java.base/sun.nio.ch=ALL-UNNAMED",
        cause);
  }
}
