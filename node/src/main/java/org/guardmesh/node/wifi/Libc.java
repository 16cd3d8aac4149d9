package org.guardmesh.node.wifi;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;

/** The socket calls that the JDK lacks. libffi widens each {@code int} length to {@code size_t}. */
final class Libc {
  static {
    Native.register(Platform.C_LIBRARY_NAME);
  }

  private Libc() {}

  static native int socket(int domain, int type, int protocol);

  static native int bind(int descriptor, byte[] address, int length);

  static native int setsockopt(int descriptor, int level, int option, Pointer value, int length);

  static native int send(int descriptor, Pointer buffer, int length, int flags);

  static native int recv(int descriptor, Pointer buffer, int length, int flags);

  static native int ioctl(int descriptor, int request, int[] result);

  static native int ioctl(int descriptor, int request, Pointer result);

  static native int close(int descriptor);

  static native String strerror(int errorNumber);
}
