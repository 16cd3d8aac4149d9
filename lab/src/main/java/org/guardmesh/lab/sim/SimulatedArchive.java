package org.guardmesh.lab.sim;

import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.footage.Archive;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.FrameIndex;
import org.guardmesh.core.service.footage.Hashes;
import org.guardmesh.core.service.footage.RecorderStatus;

/**
 * A simulated recorder's recording: the hashes of the frames that its node received. It requests no
 * live media of its own, so that a scenario differs from one without a recorder by the uploads
 * alone.
 */
final class SimulatedArchive implements Archive {
  private final SimulatedFootage footage;
  private final FrameIndex frames = new FrameIndex();

  SimulatedArchive(SimulatedFootage footage) {
    this.footage = footage;
  }

  void addLiveFrame(int source, long number, byte[] payload) {
    addFrame(Hashes.hashFrame(source, number, payload));
  }

  private void addFrame(long hash) {
    frames.add(hash);
    footage.ledger().addArchived(hash);
  }

  @Override
  public RecorderStatus getStatus() {
    return new RecorderStatus(RecorderStatus.State.RECORDING, Integer.MAX_VALUE);
  }

  @Override
  public boolean hasFrame(long hash) {
    return frames.contains(hash);
  }

  @Override
  public void storeBacklog(int source, Backlog backlog) {}

  @Override
  public void storeClip(Archive.Upload upload, Storage.Completion completion) {
    footage.runAfterSync(
        () -> {
          upload.payloadsByHash().keySet().forEach(this::addFrame);
          completion.onComplete(null);
        });
  }
}
