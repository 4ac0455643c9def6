import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.springframework.amqp.AmqpException;
import org.springframework.amqp.core.*;
import org.springframework.amqp.rabbit.annotation.*;
import org.springframework.amqp.rabbit.config.SimpleRabbitListenerContainerFactory;
import org.springframework.amqp.rabbit.connection.*;
import org.springframework.amqp.rabbit.core.*;
import org.springframework.context.annotation.*;

/** Delayed messages as Spring's manual has them, into a queue with priorities. Some are always waiting. */
@Configuration(proxyBeanMethods = false)
@EnableRabbit
public class Reminders {
    static final Set<String> came = ConcurrentHashMap.newKeySet();

    @Bean
    CachingConnectionFactory connections() {
        var connections = new CachingConnectionFactory();
        connections.setUri(System.getenv("AMQP_URL") + "%2F");
        connections.setPublisherConfirmType(CachingConnectionFactory.ConfirmType.CORRELATED);
        return connections;
    }

    @Bean
    RabbitAdmin admin(CachingConnectionFactory connections) {
        return new RabbitAdmin(connections);
    }

    @Bean
    Declarables topology() {
        var later = new TopicExchange("later");
        later.setDelayed(true);
        var reminders = QueueBuilder.durable("reminders").maxPriority(5).build();
        return new Declarables(later, reminders, BindingBuilder.bind(reminders).to(later).with("remind.*"));
    }

    @Bean
    SimpleRabbitListenerContainerFactory rabbitListenerContainerFactory(CachingConnectionFactory connections) {
        var factory = new SimpleRabbitListenerContainerFactory();
        factory.setConnectionFactory(connections);
        factory.setRecoveryInterval(500L);
        return factory;
    }

    @RabbitListener(queues = "reminders")
    public void remind(Message message) {
        var body = new String(message.getBody());
        var fields = body.split(" ");
        long delay = Long.parseLong(fields[0]), waited = (System.nanoTime() - Long.parseLong(fields[1])) / 1_000_000;
        Long received = message.getMessageProperties().getReceivedDelayLong();
        if (waited < delay || received == null || received != delay) {
            System.out.println("wrong: a delay of " + delay + " ms took " + waited + ", and was received as " + received);
        }
        came.add(body);
        System.out.println("round trip");
    }

    /** Returns the message's body, or null if it was not confirmed. */
    static String send(RabbitTemplate template, int number) throws Exception {
        long delay = 500 + number * 37 % 3000;
        var body = delay + " " + System.nanoTime();
        try {
            var sent = new CorrelationData();
            template.convertAndSend("later", "remind.me", body, message -> {
                message.getMessageProperties().setDelayLong(delay);
                message.getMessageProperties().setPriority(number % 6);
                return message;
            }, sent);
            return sent.getFuture().get().ack() ? body : null;
        } catch (AmqpException e) {
            System.out.println("reconnecting: " + e);
            return null;
        }
    }

    public static void main(String[] args) throws Exception {
        var stop = CompletableFuture.runAsync(() -> new java.util.Scanner(System.in).hasNext());
        try (var context = new AnnotationConfigApplicationContext(Reminders.class)) {
            var template = new RabbitTemplate(context.getBean(CachingConnectionFactory.class));
            var confirmed = new java.util.ArrayList<String>();
            while (!stop.isDone()) {
                var body = send(template, confirmed.size());
                if (body != null) {
                    confirmed.add(body);
                }
                Thread.sleep(10);
            }
            while (!came.containsAll(confirmed)) {
                Thread.sleep(100);
            }
            System.out.println("all " + confirmed.size() + " confirmed reminders came");
        }
        System.exit(0);
    }
}
