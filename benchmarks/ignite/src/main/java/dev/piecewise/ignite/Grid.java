package dev.piecewise.ignite;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.ignite.cache.CacheAtomicityMode;
import org.apache.ignite.cache.CacheWriteSynchronizationMode;
import org.apache.ignite.cache.affinity.rendezvous.RendezvousAffinityFunction;
import org.apache.ignite.configuration.CacheConfiguration;
import org.apache.ignite.configuration.ClientConfiguration;
import org.apache.ignite.configuration.ClientConnectorConfiguration;
import org.apache.ignite.configuration.DataRegionConfiguration;
import org.apache.ignite.configuration.DataStorageConfiguration;
import org.apache.ignite.configuration.IgniteConfiguration;
import org.apache.ignite.configuration.WALMode;
import org.apache.ignite.internal.processors.cache.persistence.file.AsyncFileIOFactory;
import org.apache.ignite.internal.processors.cache.persistence.file.FileIODecorator;
import org.apache.ignite.internal.processors.cache.persistence.file.FileIOFactory;
import org.apache.ignite.internal.processors.cache.persistence.file.RandomAccessFileIOFactory;
import org.apache.ignite.spi.communication.tcp.TcpCommunicationSpi;
import org.apache.ignite.spi.discovery.tcp.TcpDiscoverySpi;
import org.apache.ignite.spi.discovery.tcp.ipfinder.vm.TcpDiscoveryVmIpFinder;

/** Ignite's configuration: three copies, all synced before the answer, and only on loopback. */
record Grid(Settings settings) {
  static final String CACHE = "ledger";

  private static final long REGION_BYTES = 4L << 30;
  private static final long ARCHIVE_BYTES = 16L << 30;

  IgniteConfiguration member(int process, Path folder) {
    boolean server = process < settings.nodes;
    return new IgniteConfiguration()
        .setConsistentId("process-" + process)
        .setClientMode(!server)
        .setWorkDirectory(folder.resolve("process-" + process).toString())
        .setLocalHost(Settings.HOST)
        .setDiscoverySpi(
            new TcpDiscoverySpi()
                .setLocalPort(settings.discoveryPort(process))
                .setLocalPortRange(0)
                .setIpFinder(
                    new TcpDiscoveryVmIpFinder().setAddresses(servers(settings::discoveryPort))))
        .setCommunicationSpi(communication(process))
        .setConnectorConfiguration(null)
        .setClientConnectorConfiguration(
            new ClientConnectorConfiguration()
                .setPort(settings.thinPort(process))
                .setPortRange(0)
                .setThreadPoolSize(settings.doors * settings.threads + settings.stripes))
        .setMetricsLogFrequency(0)
        .setStripedPoolSize(settings.stripes)
        .setPublicThreadPoolSize(settings.threads)
        .setDataStorageConfiguration(server ? storage() : null)
        .setCacheConfiguration(cache());
  }

  ClientConfiguration thinClient() {
    return new ClientConfiguration()
        .setAddresses(servers(settings::thinPort).toArray(String[]::new));
  }

  private List<String> servers(IntUnaryOperator port) {
    return IntStream.range(0, settings.nodes)
        .mapToObj(server -> Settings.HOST + ":" + port.applyAsInt(server))
        .toList();
  }

  private TcpCommunicationSpi communication(int process) {
    var communication = new TcpCommunicationSpi();
    communication.setLocalPort(settings.communicationPort(process));
    communication.setLocalPortRange(0);
    return communication;
  }

  /** A read may be served by a backup, as is Ignite's default, though that is not linearizable. */
  private CacheConfiguration<String, Object> cache() {
    return new CacheConfiguration<String, Object>(CACHE)
        .setAtomicityMode(CacheAtomicityMode.TRANSACTIONAL)
        .setBackups(2)
        .setWriteSynchronizationMode(CacheWriteSynchronizationMode.FULL_SYNC)
        .setAffinity(new RendezvousAffinityFunction(false, settings.partitions));
  }

  private DataStorageConfiguration storage() {
    FileIOFactory files =
        settings.asyncFiles ? new AsyncFileIOFactory() : new RandomAccessFileIOFactory();
    var storage =
        new DataStorageConfiguration()
            .setWalMode(WALMode.FSYNC)
            .setWalSegmentSize(settings.segmentMebibytes << 20)
            .setWalFsyncDelayNanos(settings.groupNanos)
            // A full archive would force checkpoints before their time.
            .setMaxWalArchiveSize(ARCHIVE_BYTES)
            .setCheckpointFrequency(settings.checkpoint.toMillis())
            .setWriteThrottlingEnabled(true)
            .setFileIOFactory(
                settings.syncDelay.isZero() ? files : slowed(files, settings.syncDelay))
            .setDefaultDataRegionConfiguration(
                new DataRegionConfiguration().setPersistenceEnabled(true).setMaxSize(REGION_BYTES));
    return settings.noArchive ? storage.setWalArchivePath(storage.getWalPath()) : storage;
  }

  private static FileIOFactory slowed(FileIOFactory files, Duration delay) {
    return (file, modes) ->
        new FileIODecorator(files.create(file, modes)) {
          @Override
          public void force() throws IOException {
            force(false);
          }

          @Override
          public void force(boolean withMetadata) throws IOException {
            super.force(withMetadata);
            LockSupport.parkNanos(delay.toNanos());
          }
        };
  }
}
