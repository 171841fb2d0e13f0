package io.seqstore.tests.injection;

import io.seqstore.rest.http.UnsentResponses;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;

/** Turns the grace period of {@link UnsentResponses} from seconds into hours, so that no pause of a node or a client outlasts it. */
public final class GracePeriodTransformer implements ClassFileTransformer {
    /** {@link FaultAgent} installs the transformer if this system property is true. */
    public static final String PROPERTY = "seqstore.test.extendGracePeriod";

    /** The node logs this once the period is replaced. */
    public static final String LOG_MESSAGE = "extended the grace period of unsent responses";

    @Override
    public byte[] transform(
            ClassLoader loader, String name, Class<?> redefinedClass, ProtectionDomain domain, byte[] bytes) {
        if (!"io/seqstore/rest/http/UnsentResponses".equals(name)) {
            return null;
        }
        ClassFile classFile = ClassFile.of();
        return classFile.transformClass(
                classFile.parse(bytes), ClassTransform.transformingMethodBodies((code, element) -> {
                    if (element instanceof InvokeInstruction call && call.name().equalsString("ofSeconds")) {
                        code.invokestatic(call.owner().asSymbol(), "ofHours", call.typeSymbol());
                        System.err.println(LOG_MESSAGE);
                    } else {
                        code.with(element);
                    }
                }));
    }
}
