package org.guardmesh.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.config.PhoneSettings;
import org.guardmesh.node.input.CredentialsFile;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.phone.CertifiedKey;
import org.guardmesh.node.phone.PairingFile;
import org.guardmesh.node.phone.PhoneLink;
import org.guardmesh.node.storage.SecretFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "phone",
    description = "Pair or unpair the phone that is this device's display.",
    subcommands = {PhoneCommand.Pair.class, PhoneCommand.Unpair.class})
final class PhoneCommand {
  /** A subcommand that works on the pairing of one device. */
  abstract static class Subcommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    CommandSpec spec;

    @Option(
        names = "--config",
        paramLabel = "FILE",
        description = "The device's configuration (default: node.conf).")
    Path configFile = Path.of("node.conf");

    abstract void run(PhoneSettings phone, int deviceId, PrintWriter out) throws IOException;

    @Override
    public Integer call() throws IOException {
      NodeSettings settings = NodeSettings.read(configFile);
      PhoneSettings phone = settings.api().phone();
      if (phone == null) {
        throw new InputException(
            configFile
                + ": phone_interface: is required; see 'guardmesh venue enroll --phone-interface'");
      }
      PrintWriter out = spec.commandLine().getOut();
      run(phone, CredentialsFile.read(settings.credentialsFile()).getDeviceId(), out);
      out.flush();
      return 0;
    }
  }

  @Command(
      name = "pair",
      description = "Show a QR code that pairs a phone, and unpair the previous one.")
  static final class Pair extends Subcommand {
    @Option(
        names = "--output",
        paramLabel = "FILE.png",
        description = "Write the QR code to an image, and not to the terminal.")
    private @Nullable Path imageFile;

    @Override
    void run(PhoneSettings phone, int deviceId, PrintWriter out) throws IOException {
      CertifiedKey.readForDevice(phone.certificateFile(), deviceId);
      String token = PairingFile.createToken();
      String link = PhoneLink.formatOrigin(deviceId, phone.port()) + "/#token=" + token;
      QrCode code = new QrCode(link);
      // The image comes first, so that a failure to write it leaves the previous phone paired.
      if (imageFile != null) {
        checkImageFile(imageFile);
        SecretFiles.replace(imageFile, code.encodePng(), false);
      }
      new PairingFile(phone.pairingFile()).storeToken(token);
      if (imageFile == null) {
        code.formatLines().forEach(out::println);
        out.println(link);
      }
      out.printf(
          "Scan %s with the phone of device %d, and keep it secret. Earlier codes no longer work.%n",
          imageFile == null ? "the code" : imageFile, deviceId);
    }

    private static void checkImageFile(Path file) {
      if (!file.toString().toLowerCase(Locale.ROOT).endsWith(".png") || Files.isDirectory(file)) {
        throw new InputException("--output: expected a file name that ends in .png, found " + file);
      }
      Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
      if (!Files.isDirectory(directory)) {
        throw new InputException("--output: no such directory: " + directory);
      }
    }
  }

  @Command(name = "unpair", description = "Invalidate the paired phone's token, and disconnect it.")
  static final class Unpair extends Subcommand {
    @Override
    void run(PhoneSettings phone, int deviceId, PrintWriter out) throws IOException {
      out.printf(
          new PairingFile(phone.pairingFile()).deleteToken()
              ? "Unpaired the phone of device %d. A running node disconnects it within a second.%n"
              : "This copy of device %d's configuration has no paired phone. Run this on the device.%n",
          deviceId);
    }
  }
}
