package org.guardmesh.lab.airtime;

import java.util.Locale;
import org.guardmesh.core.wire.Message;

/**
 * What airtime is spent on.
 *
 * @param message the result of {@link Message#getPurpose}
 */
record Purpose(String trafficClass, String message) {
  /** Handshakes and key recovery, which bypass the send queues, and all traffic of a baseline. */
  static final Purpose UNLABELED = new Purpose("NONE", "unlabeled");

  String formatTrafficClass() {
    return trafficClass.toLowerCase(Locale.ROOT);
  }

  /** Returns the message's name with only the last part of each package name. */
  String formatMessage() {
    return message.replaceAll("([a-z]+\\.)+(?=[a-z]+\\.[A-Z])", "").replace('$', '.');
  }
}
