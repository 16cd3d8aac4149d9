package org.guardmesh.core.transport.cache;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.transport.coding.OverlapCode;
import org.guardmesh.core.transport.coding.RandomCode;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.Symbol;
import org.jspecify.annotations.Nullable;

/** A chunk that this node holds in whole, in part, or only knows to exist. */
public final class Chunk {
  private static final int MAX_WAITING_COUNT = 3 * ChunkHeader.MAX_SYMBOL_COUNT;

  private final int layer;
  private final int sequence;
  private final long discoveredUs;
  private long expiryUs;
  private @Nullable ChunkHeader header;
  private final List<Neighbor> senders = new ArrayList<>(2);
  private @Nullable CustodyRecord custody;
  private long captureUs;
  private Symbol[] symbols = new Symbol[0];
  private int symbolCount;

  /** Overlapping symbols that wait for the previous chunk. */
  private final List<Symbol> waitingSymbols = new ArrayList<>(0);

  /** The previous chunk's content, for as long as an overlapping symbol is undecoded. */
  private byte @Nullable [] previousData;

  private int previousPartCount;

  private @Nullable RandomCode randomCode;
  private long progressUs;
  private byte @Nullable [] data;
  private boolean isComplete;
  private boolean isOnLan;
  private boolean needsLanRepeat;
  private boolean hasLanRepeatStarted;
  private boolean isAnypathOrigin;
  private long sentUntilUs = Timer.DISTANT_PAST_US;
  private int sentCount;
  private int heardCount;
  private long lastBurstEndUs;

  Chunk(int layer, int sequence, long discoveredUs, long expiryUs) {
    this.layer = layer;
    this.sequence = sequence;
    this.discoveredUs = discoveredUs;
    lastBurstEndUs = discoveredUs;
    progressUs = discoveredUs;
    this.expiryUs = expiryUs;
  }

  public int getLayer() {
    return layer;
  }

  public int getSequence() {
    return sequence;
  }

  /** Returns the header of a chunk of which at least one symbol has arrived. */
  public ChunkHeader getHeader() {
    return Objects.requireNonNull(header);
  }

  /** Returns a lower bound on the capture time, on this node's clock. */
  public long getCaptureUs() {
    return captureUs;
  }

  /**
   * Returns the content of a complete chunk. Decoding is deferred, as overhearers rarely need it.
   */
  public byte[] getData() {
    if (data == null) {
      data =
          symbols.length == 1 && !symbols[0].isOverlapping() && symbols[0].getCoefficients()[0] == 1
              ? symbols[0].getPayload()
              : decode();
      symbols = new Symbol[0];
      previousData = null;
    }
    return data;
  }

  /** Returns when the latest burst of the chunk that this node heard ends, or its discovery. */
  public long getLastBurstEndUs() {
    return lastBurstEndUs;
  }

  public void onBurst(long endUs) {
    lastBurstEndUs = Math.max(lastBurstEndUs, endUs);
  }

  public int getHeardCount() {
    return heardCount;
  }

  public long getDiscoveredUs() {
    return discoveredUs;
  }

  public long getExpiryUs() {
    return expiryUs;
  }

  public boolean isComplete() {
    return isComplete;
  }

  public boolean isEmpty() {
    return header == null;
  }

  /** Returns the chunk's level, or the lowest of its layer while no symbol has arrived. */
  public int getLevel() {
    return header == null ? FlowRank.getFrameLevel(layer, 0) : header.level();
  }

  public int getMissingCount() {
    return header == null ? ChunkHeader.MAX_SYMBOL_COUNT : header.getSymbolCount() - getRank();
  }

  /** Returns how many independent symbols this node holds. */
  public int getRank() {
    return isComplete ? getHeader().getSymbolCount() : symbolCount;
  }

  /** Returns when a keyframe's rank last rose, and otherwise the chunk's discovery. */
  public long getProgressUs() {
    return progressUs;
  }

  public void onKeyframeProgress(long nowUs) {
    progressUs = nowUs;
  }

  /** Returns a random combination of the symbols that this node holds of a keyframe's chunk. */
  public RandomCode.Combination recode(SplittableRandom random) {
    if (randomCode == null) {
      randomCode = RandomCode.createComplete(getData(), getHeader().getSymbolCount());
    }
    return randomCode.recode(random);
  }

  /** Returns the neighbors whose symbols arrived while the chunk was incomplete. */
  public List<Neighbor> getSenders() {
    return senders;
  }

  /** Returns this node's part in taking the chunk to command, if it is known to go there. */
  public @Nullable CustodyRecord findCustody() {
    return custody;
  }

  public CustodyRecord findOrAddCustody() {
    if (custody == null) {
      custody = new CustodyRecord();
    }
    return custody;
  }

  /** Returns whether this node is a candidate to take the chunk on towards command. */
  public boolean isOffered() {
    return custody != null && custody.isOffered();
  }

  /** Returns whether this node has yet to hand the chunk over towards command. */
  public boolean isHeld() {
    return custody != null && custody.isHolding();
  }

  public void countHeardSymbol() {
    heardCount++;
  }

  /** Returns how many times over this node has received the chunk on the radio. */
  public double getHeardCopyCount() {
    return (double) heardCount / getHeader().getSymbolCount();
  }

  public boolean isOnLan() {
    return isOnLan;
  }

  public void markOnLan() {
    isOnLan = true;
  }

  public void clearOnLan() {
    isOnLan = false;
  }

  /** Records that some member of the LAN has missed a symbol that this node received there. */
  public void requestLanRepeat() {
    needsLanRepeat = true;
  }

  /** Returns true once, if the chunk is complete and {@link #requestLanRepeat} was called. */
  public boolean tryStartLanRepeat() {
    boolean isDue = needsLanRepeat && isComplete && !hasLanRepeatStarted;
    hasLanRepeatStarted |= isDue;
    return isDue;
  }

  /** Returns whether this node has put the chunk on the anypath, which sends all of its parts. */
  public boolean isAnypathOrigin() {
    return isAnypathOrigin;
  }

  public void markAnypathOrigin() {
    isAnypathOrigin = true;
  }

  public boolean wasSentOnRadio() {
    return sentUntilUs != Timer.DISTANT_PAST_US;
  }

  /** Returns when this node's latest radio burst of the chunk ends. */
  public long getSentUntilUs() {
    return sentUntilUs;
  }

  public void markSentOnRadio(long untilUs) {
    sentUntilUs = untilUs;
  }

  /** Counts a symbol that this node sends, and returns how many preceded it. */
  public int countSentSymbol() {
    return sentCount++;
  }

  /** Completes the chunk at its source. */
  void setData(ChunkHeader header, byte[] data) {
    this.header = header;
    this.data = data;
    captureUs = header.sourceTimeUs();
    isComplete = true;
  }

  /**
   * Stores a symbol of an incomplete chunk, and returns false if it is redundant or of another
   * chunk.
   */
  public boolean addSymbol(
      @Nullable Neighbor sender, Symbol symbol, long captureUs, long maxAgeUs) {
    if (sender != null && !senders.contains(sender)) {
      senders.add(sender);
    }
    if (header == null) {
      header = symbol.getBurst().chunk();
      this.captureUs = captureUs;
      symbols = new Symbol[header.getSymbolCount()];
      randomCode = header.isKeyframe() ? new RandomCode(symbols.length) : null;
    } else if (symbol.getBurst().chunk().length() != header.length()
        || symbol.getBurst().chunk().isKeyframe() != header.isKeyframe()) {
      return false;
    }
    this.captureUs = Math.max(this.captureUs, captureUs);
    expiryUs = this.captureUs + maxAgeUs;
    if (symbol.isOverlapping()) {
      addWaitingSymbol(symbol);
      return false;
    }
    return addIfIndependent(symbol);
  }

  /** Stores an overlapping symbol. Even that of a complete chunk can repair the previous one. */
  public void addWaitingSymbol(Symbol symbol) {
    if (waitingSymbols.size() < MAX_WAITING_COUNT
        && symbol.getBurst().chunk().length() == getHeader().length()
        && !getHeader().isKeyframe()) {
      waitingSymbols.add(symbol);
    }
  }

  /** Returns how many overlapping symbols wait for the previous chunk. */
  public int getWaitingCount() {
    return waitingSymbols.size();
  }

  List<Symbol> getWaitingSymbols() {
    return waitingSymbols;
  }

  /** Counts the waiting symbols as this chunk's own, now that {@code previous} is complete. */
  void acceptWaitingSymbols(Chunk previous) {
    for (Symbol symbol : waitingSymbols) {
      if (!isComplete && addIfIndependent(symbol)) {
        previousData = previous.getData();
        previousPartCount = previous.getHeader().getSymbolCount();
      }
    }
    waitingSymbols.clear();
  }

  /** Supplies the index and the payload of each independent symbol of this chunk alone. */
  public void forEachSymbol(BiConsumer<Integer, byte[]> consumer) {
    ErasureCode code = isComplete ? new ErasureCode(getData(), getRank()) : null;
    for (int index = 0; index < getRank(); index++) {
      if (code == null) {
        consumer.accept(symbols[index].getIndex(), getOwnPayload(symbols[index]));
      } else {
        consumer.accept(index, code.encode(index));
      }
    }
  }

  /** Completes the chunk with content that was decoded together with another chunk's. */
  void setDecodedData(byte[] decodedData) {
    data = decodedData;
    isComplete = true;
    symbols = new Symbol[0];
    previousData = null;
  }

  private byte[] getOwnPayload(Symbol symbol) {
    return symbol.isOverlapping()
        ? OverlapCode.addPreviousTerm(
            symbol.getPayload(),
            new ErasureCode(Objects.requireNonNull(previousData), previousPartCount),
            symbol.getIndex(),
            getHeader().getSymbolBytes())
        : symbol.getPayload();
  }

  private boolean addIfIndependent(Symbol symbol) {
    boolean isIndependent =
        randomCode == null
            ? !hasIndex(symbol.getIndex())
            : randomCode.add(
                new RandomCode.Combination(symbol.getCoefficients(), symbol.getPayload()));
    if (isIndependent) {
      symbols[symbolCount++] = symbol;
      isComplete = symbolCount == symbols.length;
    }
    return isIndependent;
  }

  private boolean hasIndex(int symbolIndex) {
    for (int index = 0; index < symbolCount; index++) {
      if (symbols[index].getIndex() == symbolIndex) {
        return true;
      }
    }
    return false;
  }

  private byte[] decode() {
    byte[] decoded = null;
    for (int index = 0; index < symbolCount; index++) {

      decoded = decoded == null ? symbols[index].getDecodedChunk() : decoded;
    }
    if (decoded == null) {
      byte[][] payloads = new byte[symbolCount][];
      Arrays.setAll(payloads, index -> getOwnPayload(symbols[index]));
      byte[][] coefficients = new byte[symbolCount][];
      Arrays.setAll(coefficients, index -> symbols[index].getCoefficients());
      decoded = ErasureCode.decode(payloads, coefficients, getHeader().length());
    }
    for (Symbol symbol : symbols) {
      symbol.setDecodedChunk(decoded);
    }
    return decoded;
  }
}
