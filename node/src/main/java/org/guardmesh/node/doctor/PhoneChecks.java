package org.guardmesh.node.doctor;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.guardmesh.node.config.PhoneSettings;
import org.guardmesh.node.doctor.Doctor.Finding;
import org.guardmesh.node.doctor.Doctor.Verdict;
import org.guardmesh.node.phone.CertifiedKey;
import org.guardmesh.node.phone.PairingFile;
import org.guardmesh.node.phone.PhoneLink;

/** Checks the certificate, pairing and interface of the link to a device's phone. */
final class PhoneChecks {
  private static final String NAME = "phone";
  private static final Duration RENEWAL_NOTICE = Duration.ofDays(60);

  private PhoneChecks() {}

  /** Appends to {@code findings}, and throws at the first check that cannot pass. */
  static void checkLink(PhoneSettings settings, int deviceId, List<Finding> findings)
      throws IOException {
    CertifiedKey identity = CertifiedKey.readForDevice(settings.certificateFile(), deviceId);
    findings.add(judgeExpiry(identity.certificate().getNotAfter().toInstant(), Instant.now()));
    findings.add(
        new PairingFile(settings.pairingFile()).readTokenHash().isEmpty()
            ? new Finding(Verdict.WARN, NAME, "no phone is paired; run guardmesh phone pair")
            : new Finding(Verdict.OK, NAME, "a phone is paired"));
    PhoneLink.checkInterface(settings.interfaceName(), deviceId);
    findings.add(
        new Finding(
            Verdict.OK,
            NAME,
            settings.interfaceName()
                + " has the address of "
                + PhoneLink.formatOrigin(deviceId, settings.port())));
  }

  static Finding judgeExpiry(Instant expiry, Instant now) {
    String detail = "the certificate is valid until " + expiry;
    if (now.plus(RENEWAL_NOTICE).isBefore(expiry)) {
      return new Finding(Verdict.OK, NAME, detail);
    }
    return new Finding(
        now.isBefore(expiry) ? Verdict.WARN : Verdict.FAIL,
        NAME,
        detail + "; renew it with guardmesh venue enroll --phone-interface");
  }
}
