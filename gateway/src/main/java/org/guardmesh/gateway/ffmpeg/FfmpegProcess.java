package org.guardmesh.gateway.ffmpeg;

import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.node.doctor.Doctor.Finding;
import org.guardmesh.node.doctor.Doctor.Verdict;

/** An ffmpeg child process that reads its standard input and writes its standard output. */
public final class FfmpegProcess {
  /**
   * The messages that consist of ffmpeg's own words. Any other can quote a camera's URL, with its
   * password, and is discarded.
   */
  private static final Pattern SAFE_MESSAGE =
      Pattern.compile(
          "(?:pipe:0|Error opening input): ([\\w ,(){}/-]{1,80})"
              + "|(Unknown encoder '[\\w-]+'|Unrecognized option '\\w+'\\.)"
              + "|(?:\\[\\w+ @ \\w+] )(Failed to resolve hostname).*");

  private static final long CHECK_TIMEOUT_S = 20;

  /** A step that blocks on one of the process's pipes. */
  public interface PipeTask<P> {
    void run(P pipe) throws IOException, InterruptedException;
  }

  private final Process process;
  private final CompletableFuture<String> errorMessage = new CompletableFuture<>();
  private final List<Thread> writers = new ArrayList<>();
  private volatile boolean isStopped;

  /** Starts ffmpeg with the space-separated {@code arguments}. */
  public FfmpegProcess(String arguments) throws IOException {
    try {
      process =
          new ProcessBuilder(("ffmpeg -nostdin -v error " + arguments).split(" ", -1)).start();
    } catch (IOException exception) {
      throw new IOException("ffmpeg cannot be started; install it", exception);
    }
    startThread(this::readErrors);
  }

  /** Checks that ffmpeg can encode a picture with {@code encoderArguments}. */
  public static Finding examineEncoder(String check, String encoderArguments) {
    CompletableFuture<String> error = new CompletableFuture<>();
    try {
      FfmpegProcess ffmpeg =
          new FfmpegProcess("-f lavfi -i color=s=64x64 -frames 1 " + encoderArguments);
      ffmpeg.startReader(
          output -> error.complete(output.readAllBytes().length > 0 ? "" : ffmpeg.awaitError()),
          error::complete);
      String message =
          error
              .completeOnTimeout("ffmpeg did not finish", CHECK_TIMEOUT_S, TimeUnit.SECONDS)
              .join();
      ffmpeg.stop();
      return message.isEmpty()
          ? new Finding(Verdict.OK, check, "ffmpeg has the encoder")
          : new Finding(Verdict.FAIL, check, message + "; it must be ffmpeg 5.1 or later");
    } catch (IOException exception) {
      return new Finding(Verdict.FAIL, check, String.valueOf(exception.getMessage()));
    }
  }

  /** Runs {@code task} on a thread of its own, and then closes the standard input. */
  public void startWriter(PipeTask<OutputStream> task) {
    writers.add(
        startThread(
            () -> {
              try (OutputStream input = process.getOutputStream()) {
                task.run(input);
              } catch (IOException | InterruptedException exception) {
                // The process has ended, which the reader reports.
                process.destroyForcibly();
              }
            }));
  }

  /**
   * Runs {@code task} on a thread of its own. If the output ends under it, that thread passes the
   * cause to {@code errorHandler}.
   */
  public void startReader(PipeTask<DataInputStream> task, Consumer<String> errorHandler) {
    startThread(
        () -> {
          try (DataInputStream output = new DataInputStream(process.getInputStream())) {
            task.run(output);
          } catch (IOException | InterruptedException exception) {
            errorHandler.accept(awaitError());
          }
        });
  }

  /** Runs {@code task} on {@code executor}, unless this process has been stopped by then. */
  public void runUnlessStopped(Executor executor, Runnable task) {
    if (!isStopped) {
      executor.execute(
          () -> {
            if (!isStopped) {
              task.run();
            }
          });
    }
  }

  public void stop() {
    isStopped = true;
    // Process.destroyForcibly would also close the pipes, and wait for a blocked writer to do so.
    process.toHandle().destroyForcibly();
    writers.forEach(Thread::interrupt);
  }

  private String awaitError() {
    String message = errorMessage.join();
    if (!message.isEmpty()) {
      return message;
    }
    int status = process.onExit().join().exitValue();
    return status == 0 ? "the stream ended" : "ffmpeg exited with status " + status;
  }

  private void readErrors() {
    String message = "";
    try (BufferedReader reader = process.errorReader()) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        Matcher matcher = SAFE_MESSAGE.matcher(line);
        if (message.isEmpty() && matcher.matches()) {
          message = matcher.replaceFirst("$1$2$3");
        } else if (message.isEmpty() && line.contains("matches no streams")) {
          message = "the stream has no video";
        }
      }
    } catch (IOException exception) {
      message = "ffmpeg was stopped";
    }
    errorMessage.complete(message);
  }

  private static Thread startThread(Runnable task) {
    Thread thread = new Thread(task, "ffmpeg-pipe");
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
}
