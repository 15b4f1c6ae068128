package reprise.faults.processes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import reprise.faults.Observer;
import reprise.faults.WatchedBackend;
import reprise.replay.ReplayBackend;

/**
 * A Java agent that has gates record what they execute. It wraps the back end that {@code
 * Gate.start} is given, so nodes run the product's own main class, however they are started.
 */
public final class Watcher implements ClassFileTransformer {
  private static final String GATE = "reprise/replay/gate/Gate";
  private static final int BACKEND_PARAMETER = 3;
  private static final String RECORDS_PROPERTY = "reprise.records";

  private Watcher() {}

  /** The JVM flag for nodes, which must have the test classes on their class path. */
  static String flag(Records records) {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", Watcher.class.getName());
    Path jar = records.folder().resolve("watcher.jar");
    if (Files.notExists(jar)) {
      try {
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
    return "-javaagent:" + jar + "=" + records.folder();
  }

  public static void premain(String folder, Instrumentation instrumentation) {
    System.setProperty(RECORDS_PROPERTY, folder);
    instrumentation.addTransformer(new Watcher());
  }

  public static ReplayBackend watch(ReplayBackend real) {
    Observer observer = new Records(Path.of(System.getProperty(RECORDS_PROPERTY))).observer();
    return new WatchedBackend(real, observer);
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
    return GATE.equals(name) ? Rewriter.rewrite(bytes) : null;
  }

  private static final class Rewriter implements CodeTransform {
    static byte[] rewrite(byte[] bytes) {
      return ClassFile.of()
          .transformClass(
              ClassFile.of().parse(bytes),
              ClassTransform.transformingMethodBodies(
                  method -> method.methodName().equalsString("start"), new Rewriter()));
    }

    @Override
    public void atStart(CodeBuilder code) {
      ClassDesc backend = ClassDesc.of(ReplayBackend.class.getName());
      ClassDesc watcher = ClassDesc.of(Watcher.class.getName());
      code.aload(BACKEND_PARAMETER)
          .invokestatic(watcher, "watch", MethodTypeDesc.of(backend, backend))
          .astore(BACKEND_PARAMETER);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
    }
  }
}
