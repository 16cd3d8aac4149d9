package org.guardmesh.core.service.alert.record;

import java.util.Arrays;
import java.util.List;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, signed record of a sender's log. It keeps its encoded form and parses the body on
 * demand, because every node holds every record.
 */
public final class AlertRecord {
  public static final String PURPOSE = "alert record";
  public static final int MAX_HEAD_COUNT = 16;
  static final int HASH_BYTES = 16;

  /** Leaves room for the signature and the headers of any message that carries a record. */
  static final int MAX_PAYLOAD_BYTES = 1300;

  private final Signed signed;
  private final RecordId id;
  private final List<RecordId> heads;
  private final int previousHashOffset;
  private final int bodyOffset;
  private final AlertApi.@Nullable Kind kind;
  private final boolean isExpiry;
  private final boolean isUrgent;
  private final @Nullable PhotoId photo;

  AlertRecord(Signed signed) {
    byte[] payload = signed.getPayload();
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new MalformedException("record has " + payload.length + " bytes");
    }
    WireReader reader = new WireReader(payload);
    this.signed = signed;
    this.id = RecordId.decode(signed.getSigner(), reader);
    this.previousHashOffset = payload.length - reader.getRemaining();
    reader.readSlice(id.sequence() > 1 ? HASH_BYTES : 0);
    RecordId[] namedHeads = new RecordId[reader.readVarint(MAX_HEAD_COUNT)];
    for (int index = 0; index < namedHeads.length; index++) {
      namedHeads[index] = RecordId.decode(signed.getSigner(), reader);
    }
    this.heads = List.of(namedHeads);
    this.bodyOffset = payload.length - reader.getRemaining();
    RecordBody body = RecordBody.decode(reader);
    this.kind = body instanceof RecordBody.Content content ? content.draft().kind() : null;
    this.photo =
        body instanceof RecordBody.Content content && kind == AlertApi.Kind.ORDER
            ? content.draft().photo()
            : null;
    this.isExpiry = body instanceof RecordBody.Expiry;
    this.isUrgent =
        body instanceof RecordBody.Content content
            && (kind == AlertApi.Kind.ORDER
                || (kind == AlertApi.Kind.ALERT && content.draft().isEmergency()));
  }

  /**
   * Signs the record {@code id}.
   *
   * @param previous the record before it in its chain, or null for the first
   * @param heads the last known records of the sender's other chains
   */
  public static AlertRecord sign(
      Keyring keyring,
      RecordId id,
      @Nullable AlertRecord previous,
      List<RecordId> heads,
      RecordBody body) {
    WireWriter writer = new WireWriter();
    id.encodeWithoutSender(writer);
    if (previous != null) {
      writer.writeBytes(previous.computeHash());
    }
    writer.writeVarint(heads.size());
    heads.forEach(head -> head.encodeWithoutSender(writer));
    body.encode(writer);
    return new AlertRecord(keyring.sign(PURPOSE, writer.toByteArray()));
  }

  /** Reads a record without verifying it. */
  public static AlertRecord decode(WireReader reader) {
    return new AlertRecord(Signed.decode(reader));
  }

  public void encode(WireWriter writer) {
    signed.encode(writer);
  }

  /** Returns an upper bound on the encoded size. */
  public int getSize() {
    return 2 * Short.BYTES + signed.getPayload().length + Signed.SIGNATURE_BYTES;
  }

  public Signed getSigned() {
    return signed;
  }

  public RecordId getId() {
    return id;
  }

  /** Returns the predecessors in the sender's other chains. */
  public List<RecordId> getHeads() {
    return heads;
  }

  /** Returns the kind of a record that clients see, or null for an internal record. */
  public AlertApi.@Nullable Kind getKind() {
    return kind;
  }

  public boolean isExpiry() {
    return isExpiry;
  }

  /** Returns whether the record only lists confirmations, so that media never yields to it. */
  public boolean isBookkeeping() {
    return kind == AlertApi.Kind.CONFIRMED;
  }

  public boolean isMerge() {
    return kind == null && !isExpiry;
  }

  /** Returns the chain that this merge puts after its heads. */
  public ChainId getMergedChain() {
    Long bootId = ((RecordBody.Merge) decodeBody()).bootId();
    return bootId == null ? id.chain() : new ChainId(id.getSender(), bootId);
  }

  /** Returns whether this is a merge of the chain that starts with {@code first}. */
  public boolean isMergeOf(AlertRecord first) {
    return isMerge() && first.id.sequence() == 1 && getMergedChain().equals(first.id.chain());
  }

  /** Returns whether this is an emergency alert or an order. */
  public boolean isUrgent() {
    return isUrgent;
  }

  /** Returns the photo that this record carries if it is an order. */
  public @Nullable PhotoId getPhoto() {
    return photo;
  }

  /** Returns what clients see of a record whose {@link #getKind} is not null. */
  public AlertApi.Entry toClientEntry(
      String cursor, long receivedAtMs, boolean isLate, boolean isDurable) {
    RecordBody.Content content = decodeContent();
    return new AlertApi.Entry(
        cursor,
        id.toString(),
        id.getSender(),
        content.createdAtMs(),
        receivedAtMs > 0 ? receivedAtMs : content.createdAtMs(),
        content.post(),
        content.draft(),
        isLate,
        isDurable,
        content.author(),
        content.confirmers());
  }

  public RecordBody decodeBody() {
    byte[] payload = signed.getPayload();
    return RecordBody.decode(new WireReader(payload, bodyOffset, payload.length - bodyOffset));
  }

  /** Parses the body of a record whose {@link #getKind} is not null. */
  public RecordBody.Content decodeContent() {
    return (RecordBody.Content) decodeBody();
  }

  /**
   * Returns whether this record carries the hash of {@code previous}. The signature of this record
   * then also authenticates {@code previous}.
   */
  public boolean isSuccessorOf(AlertRecord previous) {
    return id.sequence() == previous.id.sequence() + 1
        && id.chain().equals(previous.id.chain())
        && Arrays.equals(
            previous.computeHash(),
            new WireReader(signed.getPayload(), previousHashOffset, HASH_BYTES)
                .readBytes(HASH_BYTES));
  }

  /** Returns the payload of a next record in this chain that has the same body and no heads. */
  byte[] predictSuccessorPayload() {
    WireWriter writer = new WireWriter();
    new RecordId(id.chain(), id.sequence() + 1).encodeWithoutSender(writer);
    writer.writeBytes(computeHash());
    writer.writeVarint(0);
    byte[] payload = signed.getPayload();
    writer.writeBytes(Arrays.copyOfRange(payload, bodyOffset, payload.length));
    return writer.toByteArray();
  }

  /** Covers the signature too, so that a forwarder cannot replace one that is not checked. */
  private byte[] computeHash() {
    SHA256Digest digest = new SHA256Digest();
    digest.update(signed.getPayload(), 0, signed.getPayload().length);
    digest.update(signed.getSignature(), 0, Signed.SIGNATURE_BYTES);
    byte[] hash = new byte[digest.getDigestSize()];
    digest.doFinal(hash, 0);
    return Arrays.copyOf(hash, HASH_BYTES);
  }
}
