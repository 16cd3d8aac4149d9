package org.guardmesh.node.evidence;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.Archive;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.service.footage.RecorderStatus;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;

/** The recording that this node appends to: turns media, alerts and uploads into records. */
final class Recording implements Archive {
  private final NodeContext context;
  private final Directory directory;
  private final RecordQueue queue;

  /** The holder of each device, as the current batch of records last named it. */
  private final Map<Integer, Identity> holders = new HashMap<>();

  private final ClockRequests clockRequests;
  private BooleanSupplier isExcludedFromUploads = () -> false;

  Recording(NodeContext context, Directory directory, RecordQueue queue) {
    this.context = context;
    this.directory = directory;
    this.queue = queue;
    clockRequests = new ClockRequests(context);
    queue.addRecord(createNote(RecordType.START, context.getDeviceId()));
  }

  /** Each batch repeats its holders, so that no deleted segment or failed write loses a name. */
  void flush() {
    queue.flush(createHeartbeat());
    holders.clear();
    clockRequests.repeatDueRequests();
  }

  /** Runs {@code task} once all that has been added is synced, or has failed to be. */
  void runAfterSync(Runnable task) {
    confirmSync(failure -> task.run());
  }

  /** Passes the result of the next sync to {@code completion}. */
  void confirmSync(Storage.Completion completion) {
    queue.addRecords(List.of(createHeartbeat()), completion);
  }

  /** {@code listener} runs once a new segment has begun. */
  void setSegmentListener(Runnable listener) {
    queue.setSegmentListener(listener);
  }

  void setBacklogRequester(ClockRequests.BacklogRequester requester) {
    clockRequests.setRequester(requester);
  }

  void setUploadExclusionSource(BooleanSupplier source) {
    isExcludedFromUploads = source;
  }

  void close() throws IOException {
    queue.close(createNote(RecordType.STOP, context.getDeviceId()));
  }

  void addVideo(int source, VideoFrame frame, String codec) {
    addMedia(
        RecordType.VIDEO,
        source,
        frame.captureTimeUs(),
        frame.number(),
        frame.reference(),
        frame.isKeyframe() ? codec : "",
        frame.payload());
  }

  /** Adds this device's speech, sent or refused, unless it is outside a private talkgroup. */
  void addOwnVoice(String talkgroup, VoiceFrame frame) {
    int deviceId = context.getDeviceId();
    if (!directory.getRoster().isPrivate(talkgroup)
        || Talkgroups.isReserved(talkgroup)
        || directory.mayListen(deviceId, talkgroup)) {
      addVoice(deviceId, talkgroup, frame);
    }
  }

  void addVoice(int source, String talkgroup, VoiceFrame frame) {
    long reference =
        directory.getRoster().isPrivate(talkgroup)
            ? EvidenceRecord.NOT_UPLOADED
            : VideoFrame.NO_REFERENCE;
    addMedia(
        RecordType.VOICE,
        source,
        frame.captureTimeUs(),
        frame.number(),
        reference,
        talkgroup,
        frame.payload());
  }

  EvidenceRecord encodeAlert(AlertApi.Entry entry) {
    Identity author = entry.author();
    if (author == null) {
      // The record is older than sign-ins, so the device's present holder did not make it.
      Member sender = directory.getRoster().findMember(entry.sender());
      author = new Identity(sender == null ? "" : sender.name(), "", "");
    }
    // The search for a zone is linear, and most records are replies from a screen's desk.
    String position =
        entry.content().kind() == AlertApi.Kind.ALERT || entry.content().position() != null
            ? RecordedAlert.formatLocation(directory, entry.content().position(), entry.post())
            : RecordedAlert.formatPosition(null, entry.post());
    return RecordedAlert.encode(entry, author, position, getWallTimeMs(), context.getNowUs());
  }

  /** {@code endMs} is 0 while the outage lasts. */
  void addOutage(int device, long startMs, long endMs, Identity holder, String position) {
    WireWriter payload = new WireWriter();
    holder.encode(payload);
    queue.addRecord(
        new EvidenceRecord(
            RecordType.CONTACT,
            getWallTimeMs(),
            context.getNowUs(),
            device,
            startMs,
            endMs,
            List.of(position),
            payload.toByteArray()));
  }

  /** Stores the arrival time of the first frame after a wait. Frames have their capture time. */
  void addPicture(int source, long frameNumber) {
    queue.addRecord(createRecord(RecordType.PICTURE, source, frameNumber, 0, new byte[0]));
  }

  void addNote(RecordType type, int device, String... texts) {
    addHolder(device);
    queue.addRecord(createNote(type, device, texts));
  }

  @Override
  public RecorderStatus getStatus() {
    return queue.getStatus();
  }

  @Override
  public boolean hasFrame(long hash) {
    return queue.hasSyncedFrame(hash);
  }

  @Override
  public void storeBacklog(int source, Backlog backlog) {
    addHolder(source);
    WireWriter payload = new WireWriter();
    backlog.encode(payload);
    queue.addRecord(createRecord(RecordType.BACKLOG, source, 0, 0, payload.toByteArray()));
  }

  @Override
  public void storeClip(Archive.Upload upload, Storage.Completion completion) {
    List<EvidenceRecord> records = new ArrayList<>();
    for (ClipFrame frame : upload.manifest().frames()) {
      byte[] payload = upload.payloadsByHash().get(frame.hash());
      if (payload != null) {
        RecordType type =
            frame.kind() == ClipFrame.Kind.PHOTO ? RecordType.PHOTO : RecordType.FRAME;
        records.add(createRecord(type, upload.source(), frame.number(), 0, payload));
      }
    }
    records.add(
        createRecord(
            RecordType.CLIP,
            upload.source(),
            context.getNowUs() - upload.startUs(),
            upload.isTimeExact() ? 1 : 0,
            upload.manifest().encode()));
    queue.addClip(
        upload.manifest(),
        records,
        failure -> {
          completion.onComplete(failure);
          if (failure == null && upload.isTimeExact()) {
            clockRequests.onClipStored(upload.source(), upload.manifest().id().bootId());
          }
        });
  }

  private void addMedia(
      RecordType type,
      int source,
      long captureTimeUs,
      long number,
      long reference,
      String label,
      byte[] payload) {
    addHolder(source);
    long wallTimeMs = getWallTimeMs() - (context.getNowUs() - captureTimeUs) / 1000;
    queue.addRecord(
        new EvidenceRecord(
            type, wallTimeMs, captureTimeUs, source, number, reference, List.of(label), payload));
  }

  void addHolder(int device) {
    Identity holder = directory.getIdentity(device);
    if (!holder.equals(holders.put(device, holder))) {
      WireWriter payload = new WireWriter();
      holder.encode(payload);
      queue.addRecord(createRecord(RecordType.HOLDER, device, 0, 0, payload.toByteArray()));
    }
  }

  private EvidenceRecord createRecord(
      RecordType type, int device, long number, long reference, byte[] payload) {
    return new EvidenceRecord(
        type, getWallTimeMs(), context.getNowUs(), device, number, reference, List.of(), payload);
  }

  private EvidenceRecord createHeartbeat() {
    long number = isExcludedFromUploads.getAsBoolean() ? EvidenceRecord.EXCLUDED_FROM_UPLOADS : 0;
    return EvidenceRecord.createNote(
        RecordType.HEARTBEAT, getWallTimeMs(), context.getNowUs(), 0, number);
  }

  private EvidenceRecord createNote(RecordType type, int device, String... texts) {
    return EvidenceRecord.createNote(type, getWallTimeMs(), context.getNowUs(), device, 0, texts);
  }

  long getWallTimeMs() {
    return context.getHost().getWallTimeMs();
  }
}
