package io.seqstore.tests.injection;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.nio.channels.FileChannel;
import java.security.ProtectionDomain;

/**
 * Makes the JDK's file channel call {@link FileChannelHook} on every write and fsync. Disk faults therefore reach
 * Lucene too, and a missing fsync in the server is detected without the server's cooperation.
 */
final class FileChannelTransformer implements ClassFileTransformer {
    static final String TARGET_CLASS_NAME = "sun.nio.ch.FileChannelImpl";

    private static final String TARGET_INTERNAL_NAME = TARGET_CLASS_NAME.replace('.', '/');
    private static final ClassDesc HOOK = ClassDesc.of(FileChannelHook.class.getName());
    private static final MethodTypeDesc PATH_CONSUMER = MethodTypeDesc.of(CD_void, CD_String);

    @Override
    public byte[] transform(
            ClassLoader loader, String name, Class<?> redefinedClass, ProtectionDomain domain, byte[] bytes) {
        if (!TARGET_INTERNAL_NAME.equals(name)) {
            return null;
        }
        ClassFile classFile = ClassFile.of();
        return classFile.transformClass(classFile.parse(bytes), (builder, element) -> {
            if (element instanceof MethodModel method
                    && method.methodName().stringValue().matches("write|force")) {
                builder.transformMethod(method, MethodTransform.transformingCode(new HookCalls(method)));
            } else {
                builder.with(element);
            }
        });
    }

    private record HookCalls(MethodModel method) implements CodeTransform {
        @Override
        public void atStart(CodeBuilder code) {
            loadPath(code);
            if (isForce()) {
                code.invokestatic(HOOK, "beforeForce", PATH_CONSUMER);
                return;
            }
            MethodTypeDesc type = method.methodTypeSymbol();
            code.aload(0);
            for (int index = 0; index < type.parameterCount(); index++) {
                code.loadLocal(TypeKind.from(type.parameterType(index)), code.parameterSlot(index));
            }
            code.invokestatic(
                    HOOK,
                    "beforeWrite",
                    type.changeReturnType(CD_void)
                            .insertParameterTypes(0, CD_String, ClassDesc.of(FileChannel.class.getName())));
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            if (element instanceof ReturnInstruction && isForce()) {
                loadPath(code);
                code.invokestatic(HOOK, "afterForce", PATH_CONSUMER);
            }
            code.with(element);
        }

        private boolean isForce() {
            return method.methodName().equalsString("force");
        }

        private static void loadPath(CodeBuilder code) {
            code.aload(0).getfield(ClassDesc.of(TARGET_CLASS_NAME), "path", CD_String);
        }
    }
}
